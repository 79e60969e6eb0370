# The typical value of a hidden code is no real code

- **Found by:** an independent model tester.
- **Symptom:** `predict --explain` gave an effect that was up to 0.08 from the documented one, for a column of hidden codes that also has a numeric input.
- **Cause:** the spec stores only the bucket of a hidden typical value. The explainer combines it with the median number.
- **Not fixed:** the code's number, or its encoded input, would publish the hidden code. Another typical value would not be the most frequent one either. Scores are not affected.
- **Test:** the expected failure `test_effect_is_relative_to_the_most_frequent_code_if_that_is_hidden`.
