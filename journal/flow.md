# The flow

To be written.
