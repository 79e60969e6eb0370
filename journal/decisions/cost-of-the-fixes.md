# What the fixes since 0.3.0 cost the default job

`fedauc synth data --members 300 --rows 40000000`, then `fedauc simulate data --output run --seed S` for seeds 1 to 3.
The two commits alternated on an idle machine of 32 cores. No run had a violation or named a member.

| Commit | Seconds to the last version | Versions | Final AUC |
|---|---|---|---|
| baf836b | 8.2, 7.2, 6.0 | 29, 26, 23 | .9412, .9411, .9398 |
| 3743b0c | 8.1, 7.2, 6.8 | 25, 23, 23 | .9403, .9396, .9386 |

A version takes about 13% longer. The AUC is .0009 to .0016 lower in all three pairs, but the training did not get worse.
Both releases encode the same 105,316 report rows, byte for byte. In process, seeds 1 to 12 give:

| Commit | Mean AUC (worst) | Mean versions |
|---|---|---|
| baf836b | .94075 (.93884) | 26.0 |
| 10029c3 | .94080 (.93884) | 25.8 |

The paired difference is +.00004, with a standard error of .00013 and a range of ±.00095. The AUC follows the round at which a job finds its plateau:
about .940 after 23 versions, and .943 after 31 to 33. Two of the three pairs above stopped earlier. The runs with real processes, where members can be late, were not repeated.

## With the later fixes

The same commands, alternating in a fresh sandbox of 32 cores. Its host was busy: the CPUs waited 72 to 205 s in total per run, so the times are noisy
and not comparable with those above. No run had a violation or named a member.

| Commit | Seconds to the last version | Versions | CPU seconds of the command | Final AUC |
|---|---|---|---|---|
| baf836b | 14.1, 8.9, 9.6 | 24, 24, 25 | 139, 128, 133 | .9408, .9399, .9423 |
| f98aee6 | 16.3, 12.6, 18.0 | 28, 24, 29 | 170, 156, 172 | .9408, .9400, .9425 |

The median job takes 1.7 times as long and 1.3 times the CPU time, for the same AUC.

A later repetition had CPU waits of 3 to 176 s. Its quietest pair is the first.

| Commit | Seconds to the last version | Versions | Seconds of the command; CPU seconds | Final AUC |
|---|---|---|---|---|
| baf836b | 6.5, 15.1, 14.1 | 23, 25, 26 | 13, 23, 26; 120, 163, 185 | .9409, .9393, .9425 |
| 50d75b8 | 8.5, 18.3, 14.9 | 24, 24, 27 | 20, 40, 31; 148, 217, 214 | .9394, .9395, .9419 |

## Model quality

An independent model tester compared 74f4e04 with baf836b on 19 tables and five unused seeds. [results.md](earlier-results.md#release-040-against-030) has the
command and every table. These medians lose over .002 AUC or a tenth of the recall:

| Data | AUC difference | Recall at 0.1%: baf836b; 74f4e04 |
|---|---|---|
| covid | -.0163 | .009; .009 |
| admissions | -.0089 | .027; .020 |
| caravan | -.0082 | .000; .000 |

Most of covid's loss comes from the [clipping limit](../bugs/training/legitimate-clipping-limit.md), which raises hotels' recall. The other losses were not traced to a commit.
On admissions and caravan, the AUC difference is smaller than that between either commit's median and worst seed. On seeds 701 to 705, an earlier build
lost only .0012 on admissions, but also a third of the recall.

The attack grid and the clean days in results.md also ran on 74f4e04. At c61a7db, covid, admissions, labour, pharmacies, crashes and hotels give identical figures;
nothing else was repeated there.

With `min-max` on regional-300, a small set's shared noise cut the recall at 0.1% from .195 to .117, and the AUC by .0019 (seed 52401 only).
At baf836b, the recall went from .194 to .230, and the AUC fell by .0050.
