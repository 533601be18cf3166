"""Asks the cluster about itself all through the run."""

GAP_S = 0.25


def watch_a_server(stage, _, server):
    while stage.sleep(GAP_S):
        stage.api.state(server)


def watch_the_members(stage, _, server):
    while stage.sleep(4 * GAP_S):
        stage.api.processes(server, stage.admin)
