from record import NO
from tests.stories import Story

UNKNOWN_DEVICE = {"answer": NO, "reason": "no_role"}


class BulkChanges(Story):
    def probe(self, at, device, **facts):
        self.call(at, "probe", text=device, request="bulk", **facts)

    def test_a_change_seen_in_part_breaks_p8(self):
        self.change(10, (), request="bulk", took=5)
        self.probe(11, "last", **UNKNOWN_DEVICE)
        self.probe(12, "first")
        self.probe(13, "last")
        self.holds("P8c")
        self.probe(14, "middle", **UNKNOWN_DEVICE)
        self.breaks("P8c")

    def test_a_saved_change_must_appear(self):
        self.change(10, (), request="bulk")
        self.probe(13, "first", **UNKNOWN_DEVICE)
        self.breaks("P8c")


class Statuses(Story):
    def status(self, at, state, index):
        self.call(at, "status", reason=state, index=index)

    def test_a_restarted_server_must_not_serve_from_an_older_index(self):
        self.status(1, "current", 9)
        self.status(2, "unsure", 4)
        self.status(3, "current", 9)
        self.holds("F1")
        self.status(4, "cut", 8)
        self.breaks("F1")

    def test_a_serving_server_must_have_each_saved_change(self):
        self.revoke(10, "x", index=5)
        self.status(11, "current", 4)
        self.breaks()
        self.status(13, "current", 4)
        self.breaks("F2")

    def test_a_cut_must_be_admitted(self):
        self.fault("cut", "west", 10, 200)
        self.status(30, "cut", 1)
        self.status(150, "stale", 1)
        self.holds("F2")
        for at, untrue in ((31, "current"), (151, "cut")):
            self.status(at, untrue, 1)
            self.breaks("F2")
            self.record.calls.pop()
