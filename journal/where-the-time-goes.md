# Where the time goes

`layerfold bench --timeline` prints the tables that belong here.
