# One blocked uploader failed an evacuation, or kept it from ending

**Found by** an independent tester, a model.

**Symptom.** Each batch with that client failed with `setsockopt(6, 29): Invalid argument`.

**Cause.** A full socket takes the window update of a segment and then drops the segment. `snd_wl1` is then beyond the receive window, which `TCP_REPAIR_WINDOW` rejects.

**Fix.** The import lowers `snd_wl1` to the end of the input, as it already did for a FIN. That only lets the client's next segment update the window.

**Test.** `window_update_of_a_dropped_segment_does_not_prevent_the_import` in `splice-net-admin`.
