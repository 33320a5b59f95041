# CL38: `certificate check --local` passed a folder with an added program that held the citation

**State:** fixed

## How it showed

A model, following the leads, found it. `conftest.py` had code and the citation, and the reader was given a link to it.

## Cause

Every name with the citation's inode was left out, and a document may have any text around it.

## Fix

Only the name that the user typed is left out, and only if it is no link, and holds nothing but the citation. `spec/verify_citation.py` goes by the same name.

## Cost

A citation that lies in the folder with a mail's greeting around it must be moved out.

## Tests

`folders::documents::a_cited_folder_may_have_its_citation_only_by_the_typed_name_and_with_no_other_text`. Planted: `a-citation-may-hold-a-program`.
