# What a pattern to exclude means

**What ships.** A pattern is read in every way that its writer may have meant: as git reads it, as a name with brackets in it, and as a path on the disk.
All that any reading matches is left out, and `add` refuses unless one reading accounts for all of that, or if an `--exclude` matches nothing. [The manual](../docs/folders.md#leaving-things-out) has the rules.

## The problem

Patterns were those of Go's `path.Match`. On the real programs, `**/*.key`, `[!k]*.key`, `src/private` and an absolute path each exited with 0 and published what they were meant to keep out.
Nothing that is published can be taken back.

## Options

| | why not |
|---|---|
| git's rules and nothing else | The shell completes `src/private`, which then matches nothing. |
| the same, with a warning for a pattern that matches nothing | The warning comes as the upload begins. `a/b` can also match one thing and miss another that rsync would leave out. |
| refuse every pattern that matches nothing | A nightly `--exclude '*.tmp'` would fail whenever the tree is clean. We do it now all the same, and such a pattern takes `--ignore`. |
| refuse only near misses, such as another case or one wrong letter | It shipped for a while, and published `private` for `--exclude secret`. |
| leave out whatever any reading matches | It drops files from an archive without a word, as in [archive-38](bugs/archive-38.md). |
| **all readings, and a refusal where they differ in this tree** | It needs a look at the whole tree before the upload, which `add` took already. |

The matcher is `bmatcuk/doublestar`. It lacks named classes, which we spell out. We expand braces before it sees them, since in `{src/private,*.key}` one alternative is a path and the other a name, and a match of the second would hide a miss of the first.

`build/` once meant the top alone, and was refused if there was a deeper one. Git and rsync agree that it means every depth, so now it does.

## Which reading decides

At first any reading could account for all that was left out. So one that matched more than git's did won without a word, which [dropped files](bugs/archive-311.md).
Now git's reading decides as soon as it matches anything: whatever only another reading matches is then a refusal. The others decide only for a pattern that means nothing to git in this tree.
To drop them would bring back the first problem. To want all readings to agree would refuse `*.tmp` inside the tree, where as a path it matches only the top.

## What is left

A slip in an `--ignore` gets no warning. `*.jpg` does not match `A.JPG` once it has matched anything else, as in git and rsync.
