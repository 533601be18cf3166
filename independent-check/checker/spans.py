"""A set of moments, as closed intervals."""

import bisect


class Spans:
    def __init__(self, pairs=()):
        self._starts, self._ends = [], []
        for start, end in sorted(pair for pair in pairs if pair[0] <= pair[1]):
            if self._ends and start <= self._ends[-1]:
                self._ends[-1] = max(self._ends[-1], end)
            else:
                self._starts.append(start)
                self._ends.append(end)

    def __iter__(self):
        return zip(self._starts, self._ends)

    def __or__(self, other):
        return Spans([*self, *other])

    def __and__(self, other):
        return Spans((max(a, c), min(b, d)) for a, b in self for c, d in other)

    def shifted(self, start_by=0, end_by=0):
        return Spans((start + start_by, end + end_by) for start, end in self)

    def end_of(self, moment):
        """The end of the span that holds this moment, or None."""
        at = bisect.bisect_right(self._starts, moment) - 1
        return self._ends[at] if at >= 0 and moment <= self._ends[at] else None

    def touches(self, start, end):
        at = bisect.bisect_right(self._starts, end) - 1
        return at >= 0 and start <= self._ends[at]

    def covers(self, start, end):
        last = self.end_of(start)
        return last is not None and end <= last


def union(many):
    return Spans(pair for spans in many for pair in spans)


def any_two(three):
    a, b, c = three
    return (a & b) | (a & c) | (b & c)
