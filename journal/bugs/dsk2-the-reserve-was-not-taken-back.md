# DSK2: The reserve was not taken back after a rewrite

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestAFileThatHoldsMoreThanIsFreeIsFreedByTheSync` in internal/disk
- Cost: on a disk with less free than a removed file holds, freeing it can hold up other fsyncs. That goes for blob nodes too

**How it showed.** Another program filled the log disks, and the nodes rewrote out of their reserves. They then held 5 of the 10.8 MiB that they wanted, with 11.2 free. The program took that too, and deletes got 503.

**Cause.** A node takes its reserve back once, straight after it removes a file. But a file of over 2 MiB was freed in the background, so next to nothing was free yet. The fake disk of the node's own test frees at once.

**Fix.** Files that hold more than is free are freed at a stroke, by the sync of their folder. So either way there is as much to take back as they held.

Trying again at each reading of the free space was not chosen: it leaves the room open to others for 250 ms.
