# Masks are uniform over the whole ring

**Problem.** Masks of gradients with at least 4,096 values had [20 bits](upload-size.md#mask-width), so they hid a gradient only statistically.
One job revealed up to 2.9 nats of a member's gradients to the holder of its masked values, and that adds up over jobs. The leak was
far smaller than that of the opened sum, but learning does not need it.

| Option | Bytes per value | Result |
|---|---|---|
| 20-bit masks, as in 0.4.0 | 2.5 | A test of uniformity fails |
| **32-bit masks** | 4 | It passes. The packed format and its overflow list are deleted |
| A ring of 24 bits | 3 | Not built. The weights of a sum total 2^15 and a typical integer has 5 to 7 bits, so large coordinates would wrap around. The range check needs products of 27 bits |

**Cost.** Uploads of such gradients grow by 60%. The time was not measured again. An [earlier comparison](upload-size.md#each-change-alone) of
both widths, with 1,000 members on three sites, had rounds of 0.88 s against 0.74 s, and 14.5 s against 13.3 s to the target.

**Formats.** The masked payload has format 4. No replica or member stores one.

**Tests.** `test_masked_gradients_are_uniformly_distributed` is now the case 1024 of `test_payloads_are_uniformly_distributed_and_never_stored`.
The three tests of the packed format went with it. The leakage benchmark is in `experiments/upload_variants/`.
