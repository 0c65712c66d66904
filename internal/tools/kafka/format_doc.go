package kafka

// # Kafka's sources
//
// NAME is `--source`, or else the topic. Metadata is words with spaces between them, and a topic's id is in
// hexadecimal.
//
//   - `kafka/NAME/PARTITION`: Kafka's, from 0. A batch without events passes over those that Kafka had dropped.
//     Metadata: The topic's id, the leader epoch of the last message or -1, the source's `first` as it was last
//     accepted, and, if it is known, the last message's fingerprint in decimal. That is the XXH3-64, with its lowest bit
//     set, of `its time in ms (8) | the XXH3-64 of its key (8) | that of its value (8)`, all little-endian.
//   - `kafka/NAME`: 0-1, with no events. It is written once each partition that does not begin at 0 has its source.
//     Metadata: The topic's id, and a random id for the consumer group's name.
