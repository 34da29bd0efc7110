export XDG_CONFIG_HOME=$(mktemp -d); mkdir $XDG_CONFIG_HOME/pgcli
printf '[main]\nkeyring = False\nenable_pager = False\n' > $XDG_CONFIG_HOME/pgcli/config
t="tmux -S $XDG_CONFIG_HOME/socket"
$t new -d -x 150 -y 200 "$TOOL/bin/pgcli $URL"
await() { for _ in $(seq 300); do $t capture-pane -p | grep -q "$1" && return; sleep 0.2; done; }
await "tideline>"
$t send '\d trips' Enter
await booked_at
$t send 'SELECT * FROM trips WHERE carr'
await "WHERE carr"; sleep 2; $t send Tab
await "WHERE carrier"
screen=$($t capture-pane -p); $t kill-server; echo "$screen"
[[ $screen == *booked_at*'WHERE carrier'* && $screen != *Traceback* ]]
