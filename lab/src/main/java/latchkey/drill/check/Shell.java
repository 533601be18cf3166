package latchkey.drill.check;

/** One session's login in its place on a line, under the rules of one feature level. */
sealed interface Shell permits CountedShell, NamedShell {
  Login login();

  Line.Kind kind();

  /** Whether a request of this session surely comes from its own login. */
  boolean speaksForItsLogin(Span when);

  /** What its name and the line's other logins demand of a command or a redemption. */
  Duty barDuty(Request request);

  /** What its name demands of a look-up, which needs no login. */
  Duty lookUpDuty(Request request);

  /** Whether its line had to refuse it, though its mint could have given it another name. */
  boolean wasSentOntoABar(Request request);

  /** Whether another mark may have ended it, so that a denial says nothing about its own. */
  boolean mayBeBarredByOther(Span when);

  /** Whether the line may have a live login, on which any request there rides. */
  boolean mayHaveLiveLogin(Request request);

  /** Whether the store may no longer know whose a logout ends. */
  boolean mayHideLogout(Span when);

  /** Whether the store may have dropped this login, though it is good. */
  boolean mayBeForgotten(Span when);
}
