# Wrong answers of the player page

A model found these while it used the page as a fan, except the last, which a model that tested the clients found. Each test is a script in a real browser.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| While the encoder was down, the seek bar rewound too little or not at all. | The lag included the outage, and the window did not. | The status has `lateSeconds`, and the page counts from the newest media. | `page_seek_bar_in_encoder_outage` |
| Filler showed as a still picture in the state `playing`. | It raised only a skip. | The state is `late` from its second segment. | `page_explains_missing_media` |
| A missing audio track was replaced or silent without a message. | Only the engine knew. | The status has `missingAudio`, and the page says so while it lasts. | The same |
| A replay froze for 3 s before a restart from MPEG-TS to fMP4. | At a reload, hls.js gives the newest initialization section to every fragment without one. It then fetched one audio segment 25 times a second. | The engine removes a section of a later discontinuity. | `page_replay_across_change_to_fmp4` |
| If that encoder had multiplexed audio, the replay skipped all of its media. | The separate track lists that time as gaps. | A replay plays a period without the selected track with another or with none, and ends its playlists there. | The same, with `--multiplexed` |
| "−30 s" before the broadcast began a replay. | | The page ignores it. | `page_before_and_after_streams` |
| "Watch from the start" went to an earlier stream. | It went to the window's start. | The playlist marks each stream's end. A gap of 1 ms before a discontinuity would not do, because late audio looks the same. | The same |
| The last subtitle stayed. | Its cue covers the last picture. | The player removes it. Shortening it had no effect in Chromium after the end. | The same |
| An `http://` `token_url` read as a lost connection. | The page may reach only HTTPS. | It is an invalid link. | The same |
| Long track names overflowed a phone, and the controls covered "Try again". | | Menus have a maximum width, and the message stays above the controls. | The same |
| A page that was paused over WebTransport got the subject's next device denied. | The viewer kept taking segments. | With `max_sessions`, a pause of 2 s ends the session. Without it the session stays, because a new join could be refused. | `paused_webtransport_page_ends_second_device` |
