"""The cases that put one promise to the test, and those that broke it."""


class Tally:
    def __init__(self, name, promise):
        self.name, self.promise = name, promise
        self.cases = 0
        self.violations = []  # (what went wrong, the entries that show it)
        self.sample = ()  # the entries of a case that held, from the later half of the cases
        self.figure = ""

    def case(self, held, otherwise, *evidence):
        self.cases += 1
        if not held:
            self.violations.append((otherwise, evidence))
        elif self.cases.bit_count() == 1:
            self.sample = evidence

    @property
    def passed(self):
        return self.cases > 0 and not self.violations
