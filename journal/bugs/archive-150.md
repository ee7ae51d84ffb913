# archive-150: A folder whose name the disk refuses stops a restore

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. A stored folder had two folders in it, and the first had a name that was too long for the disk. The restore ended with an error that named it, and did not make the second. Another run ends at the same place.

**Cause.** A restore can leave out a file or a link, but not a folder, since what is in that would have nowhere to go.

**Fix.** This is what [archive-133](archive-133.md) had left. The folder is named, all that is below it is counted as missing and passed over, and the rest is restored. The exit code is 1. The same goes for a folder whose name the disk takes for that of a file, a link or a short alias. A refusal counts as one of the name only if a draft can be made beside it.
A folder is now noted as entered only once it has been made. Before, where a part of the index was missing, the second file of a folder whose name was another's short alias went into that other folder.

**Cost.** What is below such a folder is not named one by one. Its listings are still fetched.

**Test.** `TestAFolderWhoseNameTheDiskRefusesDoesNotStopARestore`, `TestWhatIsBelowAFolderThatIsLeftOutIsCountedAndPutNowhere` and `TestNothingGoesIntoAnUnlistedFolderThatCouldNotBeMade` in `archive`.
