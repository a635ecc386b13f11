"""The checks of POSTs and of the front must pass a good record, and catch each way of doctoring it."""

import unittest
from typing import Any

from encoder_checks import FRONTED
from finding import NOT_EXERCISED, PASSED
from test_checks import Story, assert_each_is_caught


class EncoderStory(Story):
    def finish(self) -> None:
        hung_up = {"phase": FRONTED, "status": None, "error": "HungUp"}
        self.write("posted", "put", key="p", verb="POST", phase=FRONTED)
        self["posted"]["etag"] = self["posted"]["digest"]
        self.write("posted again", "put", key="p", verb="POST", if_absent=True, status=412, logged=False)
        self.write("segment", "put", key="1.m4s", **hung_up)
        self.write("playlist", "put", key="s.mpd", follows=self["segment"]["digest"], **hung_up)
        self.write("next playlist", "put", key="s.mpd", **hung_up)
        self.write("cut", "put", key="2.m4s", cut_short=True, logged=False, **hung_up)
        self.write("dropped", "delete", key="1.m4s", **hung_up)
        super().finish()

    def swap(self, first: int, second: int) -> None:
        def edit(log: list[dict[str, Any]]) -> None:
            log[first], log[second] = {**log[second], "position": log[first]["position"]}, {**log[first], "position": log[second]["position"]}

        self.edit_log(edit)

    def repeat(self, index: int, **changes: object) -> None:
        self.edit_log(lambda log: log.append({**log[index], "position": len(log) + 1, **changes}))


DOCTORINGS = {
    "post_not_allowed": ("posts", lambda s: s["posted again"].update(status=405)),
    "post_with_another_etag": ("posts", lambda s: s["posted"].update(etag="0" * 32)),
    "failure_passed_on": ("front", lambda s: s["posted"].update(status=503)),
    "put_dropped": ("front", lambda s: s["cut"].pop("cut_short")),
    "delete_dropped": ("front", lambda s: s.edit_log(list.pop)),
    "put_repeated": ("front", lambda s: s.repeat(-4)),
    "delete_repeated": ("front", lambda s: s.repeat(-1)),
    "part_of_a_body_stored": ("front", lambda s: s.repeat(-4, key="2.m4s", etag="0" * 32)),
    "playlist_before_its_segment": ("front", lambda s: s.swap(-4, -3)),
    "older_playlist_last": ("front", lambda s: s.swap(-3, -2)),
}


class EncoderChecks(unittest.TestCase):
    def test_only_a_good_record_with_such_writes_passes(self) -> None:
        for story, verdict in ((EncoderStory(), PASSED), (Story(), NOT_EXERCISED)):
            self.assertEqual([story.verdicts()[name] for name in ("posts", "front")], [verdict] * 2)

    def test_each_doctoring_is_caught(self) -> None:
        assert_each_is_caught(self, EncoderStory, DOCTORINGS)
