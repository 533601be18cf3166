package latchkey.consensus.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;

/** Our term and vote, as JRaft's. */
record VoteAdapter(Storage storage) implements RaftMetaStorage {
  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public long getTerm() {
    return storage.data().standing().term();
  }

  @Override
  public PeerId getVotedFor() {
    String vote = storage.data().standing().vote();
    return vote == null ? PeerId.emptyPeer() : NodeSetup.peer(vote);
  }

  @Override
  public boolean setTerm(long term) {
    return setTermAndVotedFor(term, getVotedFor());
  }

  @Override
  public boolean setVotedFor(PeerId vote) {
    return setTermAndVotedFor(getTerm(), vote);
  }

  @Override
  public boolean setTermAndVotedFor(long term, PeerId vote) {
    return storage.promise(
        () ->
            storage.data().update(old -> old.withVote(term, vote.isEmpty() ? null : vote.getIp())));
  }

  @Override
  public void shutdown() {}
}
