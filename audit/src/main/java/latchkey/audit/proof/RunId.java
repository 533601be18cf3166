package latchkey.audit.proof;

/** One start of one writer. */
record RunId(String server, String run) {
  @Override
  public String toString() {
    return server + '/' + run;
  }
}
