# WH1: A pane between two stripes had its view dropped

- Status: fixed
- Kind: hang
- Test: `TestAPaneBetweenTwoStripesNeedsNoRows` in internal/engine
- Cost: none

**How it showed.** In one run of `steady` at half size, 128 views failed, at about the pace at which one tenant's rules came. The largest tenant's alerts scanned 29M rows each, and missed their limit. Building the views again took 130 ns an event. No answer was wrong.

**Cause,** from reading the code, since nothing logged why a view failed. A build loads a clustered block's rows for several panes together. For times between two stripes, `Header.Between` gives the next stripe's first row.
If the loaded rows ended just before that, which needs a stripe to end at a multiple of 64, the engine took them for incomplete. Every build that met the block failed, and its view was banned for a minute, and then for two.

**Fix.** Times that no stripe has need no rows. A step now logs why it dropped a view. That run's data is gone, so it is not proved that this was its cause.
