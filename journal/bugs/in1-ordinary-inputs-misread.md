# IN1: Ordinary files, shippers' requests and S3's replies were misread in silence

- Status: fixed, in 74a58ab, c77ed02, 0371032 and 1919033
- Kind: lost data
- Test: `TestSendersMistakesAreMendedOrNamed` in test/contract, those of internal/eventfile, `TestAProxysAnswerSaysNothingOfAnObject` and `TestNothingIsSentUnsignedWhenCredentialsFail` in internal/blob/blobs3
- Cost: `send` takes 1.3 µs more for each event of NDJSON

[Reading ordinary inputs](../ordinary-inputs.md) has how it showed, the causes and the options. Events that are already stored keep the times and types that they were given.
