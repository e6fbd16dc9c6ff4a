# Six regressions of dde5f11 in suspects.csv

An independent test of that commit found them. All are open, and no fix has been tried. The causes come from reading the code. Each has a test in `KnownIssueSuspectsTest`.

| Symptom | Seeds of 20, before and after | Likely cause |
| --- | --- | --- |
| A slow link is missed after an earlier fault | 2, 17 | `is_residual_queue` removes it; a NIC counts as an earlier fault in every plane |
| A dead spine is missed with four-packet buffers and no trimming | 0, 18 | `remove_unmarked_overflows` compares losses over the whole run |
| A dead NIC link is missed beside 5% loss in every plane | 1, 11 | `remove_similar_parts` drops a part with few logged packets |
| A 10 us outage of all planes names healthy leaves | 0, 19 | `add_uniform_losses` ignores the times of the losses |
| Many corrupting NICs name healthy planes | 0, 15 | `UniformityTest` accepts a sample that is too sparse to refute uniformity |
| A dead plane reads as `lossy` beside corruption in all planes | 0, 14 | `UniformLossFinder::add_faults` sets `has_uniform_losses` for any evidence |
