# A first cluster in eleven commands

A model that tried 0.4.0 as a new user needed nine pages and 47 commands for five hosts and three makers. With one maker the manual had 42: two for certificates,
seven on each storage host, six on each aggregator, and seven for the model. Cloning and copying to each host, which it gave in words, made 52.

## Options

Only the last was built. The others are counts.

| Option | Commands | Why not |
|---|---|---|
| One script for a host, run by hand on each | 14, and ten clones and copies | It hides the copying, where keys can go to the wrong host. It stays as `deploy/install-host.sh`, for hosts without ssh. |
| The Helm chart | 16 | It needs Kubernetes and an image. |
| An Ansible playbook | About 10 | A second list of hosts, and a large tool to learn first. |
| A shell loop over `certs/hosts/*` | 9 | `certs --forget` deletes no folder, so the loop would start retired hosts again. |
| `init` also makes and endorses the root key | Two fewer | The root key should be made offline, on purpose. |
| Commands find `certs/` by themselves | One fewer | Whoever deleted a trial's `.layerfold/` would then be talking to production. |
| **`layerfold install`, which reads `hosts.toml`** | **9** | |

Those nine do what the 42 did. `install` replaces the hosts' 33, the ten clones and copies, and the polling of `nodes list`.
The tutorial has eleven up to `status`: it also counts `make setup`, the environment and the maker's key, and admits the maker in `init`.

## What a second run does

Copying folders is also the yearly renewal and the replacement of a host, so it has to be safe on a running cluster.

- It first asks every host which release it runs. From a newer checkout, a plain loop would add a host of another release, which no server is built to meet.
- It leaves a running server's program alone, since Python imports modules late.
- It copies a list of the checkout's files, and not the checkout: the tutorial leaves the root key there.
- Each file is renamed into place with its owner set. `cp` and then `chown` would show a server a key that it cannot read.
- It waits for `/readyz` only where that can come. No aggregator is ready before `init`, and no new node before `nodes add`.

## What running it found

| Run | Found |
|---|---|
| The tutorial's commands, on five namespaces, with stand-ins for ssh, apt, pip and systemd | The example's phones ignored `LAYERFOLD_CONFIG`. |
| Two overlays of a Debian 12 root, with the real sshd, sudo, apt, pip and useradd ([the script](experiments/rehearse_install.sh)) | `python3` on root's PATH lay under `/root`, so the servers' user could not start the program. The manual had the same fault, and the stand-ins could not show it. |
| The tutorial with the real distilgpt2 | Nothing. |

Each figure is one run on two shared cores. With the real tools, the first `install` took 85 s, a second 2.6 s, and one with `--restart` 8.8 s.
With distilgpt2 the tutorial took 150 s without its downloads, 2.1 GB on each storage disk, and 1.4 GB of an aggregator's memory. The phones' loss went from 4.20 to 4.07 in two versions, which is within its noise.

systemd itself has still never run the units.
