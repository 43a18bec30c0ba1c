# On a phone, a result's last tile left the screen if its window crossed midnight

- **Found by** `test_result_is_in_view_on_a_phone_and_names_are_whole`, which failed in 16 of 16 runs in the two hours before the browser's midnight, and had passed at other times.
- **Cause.** The label then has two dates, and one more line. The tiles ended 16 px below a screen of 700 px.
- **Fix.** Tiles are more compact on narrow screens.
