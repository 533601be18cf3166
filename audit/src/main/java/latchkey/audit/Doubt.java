package latchkey.audit;

import java.util.List;

/**
 * Why a search may have missed a region's newest records.
 *
 * @param silent the members that did not answer it
 * @param young those that have just started, and may have lost records that no other member has, or
 *     that know of such a loss
 * @param ageMs how long ago the search began
 */
record Doubt(List<String> silent, List<String> young, long ageMs) {
  boolean isAbout(String member) {
    return silent.contains(member) || young.contains(member);
  }
}
