import latchkey.drill.history.Answer;
import latchkey.drill.history.Call;
import latchkey.drill.history.History;
import latchkey.drill.history.Session;

/** Prints whose mints a drill refused: the busiest sender's, and all the others'. */
void main(String[] historyFiles) {
  var sessions = new ArrayList<Session>();
  History.open(Stream.of(historyFiles).map(Path::of).toList())
      .forEach(
          entry -> {
            if (entry instanceof Session it && !it.probing() && !it.mints().isEmpty()) {
              sessions.add(it);
            }
          });
  var counts =
      sessions.stream().collect(Collectors.groupingBy(Session::principal, Collectors.counting()));
  int busiest = Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();

  var bySecond = new TreeMap<Long, List<Session>>();
  for (Session it : sessions) {
    long second = it.mints().getFirst().dueUs() / 1_000_000;
    bySecond.computeIfAbsent(second, _ -> new ArrayList<>()).add(it);
  }
  IO.println("        the busiest sender's sessions         the others' sessions");
  IO.println("second" + "   offered    waited  no token".repeat(2));
  bySecond.forEach((second, some) -> print(second - bySecond.firstKey(), some, busiest));
  print("all", sessions, busiest);
}

void print(Object label, List<Session> sessions, int busiest) {
  var parts = sessions.stream().collect(Collectors.partitioningBy(it -> it.principal() == busiest));
  IO.println("%6s%s%s".formatted(label, cells(parts.get(true)), cells(parts.get(false))));
}

String cells(List<Session> sessions) {
  return "%10d%10d%10d"
      .formatted(
          sessions.size(),
          withAMint(sessions, Call::isTurnedAway),
          sessions.size() - withAMint(sessions, it -> it.answer() == Answer.YES));
}

long withAMint(List<Session> sessions, Predicate<Call> which) {
  return sessions.stream().filter(it -> it.mints().stream().anyMatch(which)).count();
}
