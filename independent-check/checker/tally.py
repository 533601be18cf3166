"""The cases that put one promise to the test, and those that broke it."""


class Tally:
    def __init__(self, name, promise):
        self.name, self.promise = name, promise
        self.cases = 0
        self.violations = []  # (what went wrong, the entries that show it)
        self.figure = ""

    def case(self, held, otherwise, *evidence):
        self.cases += 1
        if not held:
            self.violations.append((otherwise, evidence))

    @property
    def passed(self):
        return self.cases > 0 and not self.violations
