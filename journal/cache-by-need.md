# A cache that holds what is in use
