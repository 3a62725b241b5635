"""An encoder whose audio trails its video."""
import threading

from browser_harness import IS_CONTROL, Encoder


class LateAudioEncoder(Encoder):
    """Uploads the track "2" 1.5 s after the renditions, except with --control."""

    def upload_track(self, track: str, index: int, is_last: bool) -> None:
        if track != "2" or IS_CONTROL:
            return super().upload_track(track, index, is_last)
        timer = threading.Timer(1.5, super().upload_track, (track, index, is_last))
        timer.daemon = True
        timer.start()
