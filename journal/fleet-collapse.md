# Why `fleet` collapsed

See [one tick](one-tick.md) for what came before.
